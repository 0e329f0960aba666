//! `kestrel db set-aside` and `put-back`: what renaming `data/` does, but safe with mount points and links.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use kestrel_node::home::Home;

#[derive(clap::Args)]
pub struct Args {
    /// The node's home. The node must be stopped
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    pub home: PathBuf,
    /// What the data is called while it is aside, such as `old`
    #[arg(value_parser = name)]
    name: String,
}

fn name(text: &str) -> Result<String> {
    let is_plain = text.chars().all(|it| it.is_ascii_alphanumeric() || it == '-');
    ensure!(
        is_plain && (1..=40).contains(&text.len()),
        "give up to 40 letters, digits and hyphens"
    );
    Ok(text.into())
}

impl Args {
    pub fn set_aside(self) -> Result<()> {
        let (home, name) = (Home::open(&self.home)?, self.name);
        match home.set_data_aside(&name)? {
            true => say!("the data is now in {}/*/aside-{name}", home.data_dir().display()),
            false => say!("there is no data to set aside"),
        }
        Ok(())
    }

    pub fn put_back(self) -> Result<()> {
        Home::open(&self.home)?.put_data_back(&self.name)?;
        say!("start the node; a validator counts as blank until it has voted again");
        Ok(())
    }
}
