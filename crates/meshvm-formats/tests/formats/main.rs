//! Tests of every file format, without a cluster.

mod csv_ambiguity;
mod csv_files;
mod json_files;
mod outputs;
mod parts;
mod records;
mod shapes;
mod source_lists;
mod tables;
