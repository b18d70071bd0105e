name: CI
on:
  push:
    branches: [main]
  pull_request:
permissions:
  contents: read
jobs:
  ci:
    runs-on: ubuntu-latest
    # The tests compare SQL with PostgreSQL 15, which Debian 12 has. This also pins the toolchain.
    container: rust:1.95.0-bookworm
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
      - run: rustup component add clippy rustfmt
      - run: .ci/run
