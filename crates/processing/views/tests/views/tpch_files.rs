//! TPC-H's tables and queries, as the files that `checks/tpch/tpch.py` reads.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{BufWriter, Result, Write};
use std::path::Path;

use tpchgen::generators::{
    CustomerGenerator, LineItemGenerator, NationGenerator, OrderGenerator, PartGenerator, PartSuppGenerator,
    RegionGenerator, SupplierGenerator,
};

pub fn write(scale: f64, folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    for (number, query) in (1..).map_while(|number| Some((number, tpchgen::q_and_a::queries::query(number)?))) {
        fs::write(folder.join(format!("{number}.sql")), query)?;
    }
    table(folder, "region", RegionGenerator::new(scale, 1, 1).iter())?;
    table(folder, "nation", NationGenerator::new(scale, 1, 1).iter())?;
    table(folder, "supplier", SupplierGenerator::new(scale, 1, 1).iter())?;
    table(folder, "customer", CustomerGenerator::new(scale, 1, 1).iter())?;
    table(folder, "part", PartGenerator::new(scale, 1, 1).iter())?;
    table(folder, "partsupp", PartSuppGenerator::new(scale, 1, 1).iter())?;
    table(folder, "orders", OrderGenerator::new(scale, 1, 1).iter())?;
    table(folder, "lineitem", LineItemGenerator::new(scale, 1, 1).iter())
}

fn table(folder: &Path, name: &str, mut rows: impl Iterator<Item: Display>) -> Result<()> {
    let mut file = BufWriter::new(File::create(folder.join(format!("{name}.tbl")))?);
    rows.try_for_each(|row| writeln!(file, "{row}"))?;
    file.flush()
}
