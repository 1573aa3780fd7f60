//! Tells the build script of `meshvm-vm` where this crate's source is, for the execution fingerprint.

fn main() {
    let manifest_directory = std::env::var("CARGO_MANIFEST_DIR").expect("Cargo sets CARGO_MANIFEST_DIR");
    println!("cargo::rerun-if-changed={manifest_directory}/src");
    println!("cargo::metadata=source_directory={manifest_directory}/src");
}
