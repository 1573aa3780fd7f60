//! Conversion between values and documents (MessagePack), which records, inputs and results are stored as.

mod decode;
mod encode;
mod runs;
