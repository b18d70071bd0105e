//! `tpch_files SCALE FOLDER` writes the input of `checks/tpch`.

#[path = "../tests/views/tpch_files.rs"]
mod files;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, scale, folder] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a scale and a folder".into());
    };
    Ok(files::write(scale.parse()?, folder.as_ref())?)
}
