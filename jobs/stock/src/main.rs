//! Run it with `weir up --dir D --job target/release/weir-stock`.

fn main() -> std::process::ExitCode {
    weir::main(weir_stock::stock)
}
