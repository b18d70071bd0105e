//! Run it with `weir up --dir D --job target/release/weir-stock`.

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

fn main() -> std::process::ExitCode {
    weir::main(weir_stock::stock)
}
