//! Tests of the client against a mock cluster whose faults are scripted.

mod imports;
mod mock_cluster;
mod node_status;
mod routing;
mod runs;
