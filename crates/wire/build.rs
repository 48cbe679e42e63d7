//! Compiles the `.proto` files, with no need for `protoc`.

use std::path::PathBuf;
use std::{env, error::Error, fs};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut files = Vec::new();
    for entry in fs::read_dir("proto/shardroot/v1")? {
        files.push(entry?.path());
    }
    files.sort();

    let mut compiler = protox::Compiler::new(["proto"])?;
    compiler.include_source_info(true).include_imports(true).open_files(files)?;
    let descriptors = PathBuf::from(env::var("OUT_DIR")?).join("descriptors.bin");
    fs::write(descriptors, compiler.encode_file_descriptor_set())?;
    let builder = tonic_prost_build::configure()
        .bytes(".")
        .type_attribute("shardroot.v1.Stats", "#[derive(serde::Serialize)]")
        .type_attribute("shardroot.v1.ShardStats", "#[derive(serde::Serialize)]")
        .type_attribute("shardroot.v1.Spare", "#[derive(serde::Serialize)]")
        .type_attribute("shardroot.v1.MoveSummary", "#[derive(serde::Serialize)]")
        .type_attribute("shardroot.v1.Retiring", "#[derive(serde::Serialize)]")
        .build_transport(false)
        .codec_path("crate::codec::Codec");
    Ok(builder.compile_fds(compiler.file_descriptor_set())?)
}
