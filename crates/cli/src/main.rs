//! The `shardroot` binary.

mod allocator;

#[global_allocator]
static ALLOCATOR: allocator::BySize = allocator::BySize;

fn main() -> std::process::ExitCode {
    allocator::share_arenas();
    shardroot_cli::main()
}
