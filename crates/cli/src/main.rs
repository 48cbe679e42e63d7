//! The `shardroot` binary.

use shardroot_cli::allocator;

#[global_allocator]
static ALLOCATOR: allocator::BySize = allocator::BySize;

fn main() -> std::process::ExitCode {
    allocator::share_arena();
    shardroot_cli::main()
}
