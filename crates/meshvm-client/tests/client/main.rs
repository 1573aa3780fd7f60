//! Tests of the client against a mock cluster whose faults are scripted.

mod csv_ambiguity;
mod csv_files;
mod json_files;
mod mock_cluster;
mod outputs;
mod routing;
mod runs;
mod tables;
