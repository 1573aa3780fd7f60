//! Signatures of the public API, until the interpreter lands.
#![allow(unused_variables)]
use crate::{Budget, Host, State, Step, Usage};
use bytes::Bytes;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid module: {0}")]
pub struct LoadError(String);
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid state: {0}")]
pub struct StateError(String);
#[derive(Debug)]
pub struct Module {}
impl Module {
    pub fn load(bytes: &[u8]) -> Result<Module, LoadError> { Ok(Module {}) }
    /// The BLAKE3 hash of the encoded module.
    pub fn hash(&self) -> [u8; 32] { unimplemented!() }
    pub fn is_atomic(&self) -> bool { unimplemented!() }
}
#[derive(Default)]
pub struct Machine {}
impl Machine {
    pub fn new() -> Self { Self {} }
    pub fn start(&mut self, module: &Arc<Module>, budget: Budget, input: Bytes) -> Result<(), StateError> { unimplemented!() }
    pub fn resume(&mut self, module: &Arc<Module>, budget: Budget, state: &State) -> Result<(), StateError> { unimplemented!() }
    pub fn run(&mut self, host: &mut dyn Host, slice_gas: u64) -> Step { unimplemented!() }
    pub fn memory_bytes(&self) -> usize { 0 }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary<'a> {
    pub partition: &'a str,
    pub usage: Usage,
}
pub fn read_summary(image: &[u8]) -> Result<Summary<'_>, StateError> { unimplemented!() }
/// Whether `Constant::Builtin(name)` exists.
pub fn is_builtin(name: &str) -> bool { unimplemented!() }
/// Whether any type has a method or attribute `name`.
pub fn is_attribute(name: &str) -> bool { unimplemented!() }
