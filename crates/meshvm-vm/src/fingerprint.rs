//! Identifies how this build executes programs.

/// Builds with equal fingerprints give a program the same results and charge it the same gas.
///
/// It covers what `build.rs` hashes, and the Unicode tables of the Rust standard library.
pub const EXECUTION_FINGERPRINT: u64 = {
    let (major, minor, update) = char::UNICODE_VERSION;
    include!(concat!(env!("OUT_DIR"), "/source_hash.rs")) ^ u32::from_be_bytes([0, major, minor, update]) as u64
};

#[cfg(test)]
mod tests {
    /// A specification fixes their output, or no program can observe them. `meshvm-document` is hashed as source.
    const VERSION_INDEPENDENT_DEPENDENCIES: &str = "blake3 bytecount bytemuck bytes either itoa md-5 memchr \
        meshvm-document num-integer num-traits postcard serde sha1 sha2 simdutf8 smallvec thiserror \
        twox-hash zstd";

    #[test]
    fn every_dependency_that_can_affect_execution_is_pinned() {
        for name in env!("MESHVM_UNPINNED_DEPENDENCIES").split_whitespace() {
            let is_independent = VERSION_INDEPENDENT_DEPENDENCIES.split_whitespace().any(|other| other == name);
            assert!(is_independent, "the fingerprint covers {name} only if Cargo.toml pins it with \"=VERSION\"");
        }
    }
}
