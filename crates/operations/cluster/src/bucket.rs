//! `weir take-over`, as any machine carries it out.

use std::rc::Rc;

use anyhow::{Context, Result};
use weir::S3Objects;
use weir_catalog::extents::TakeOverObjects;
use weir_catalog::intents::Intent;
use weir_engine::stored;
use weir_meta::Meta;
use weir_store::{Bucket, Store};

use crate::Settings;
use crate::machine::Site;

/// Where a machine takes the request.
pub const TAKE_OVER_PATH: &str = "/api/take-over";

/// Lets the sweeps delete the objects that only former incarnations need. It cannot claim a later one's.
pub async fn take_over(site: &Site, intent: Option<Intent>) -> Result<()> {
    let taking = async |meta: &Meta| {
        if let Some(s3) = Settings::from_catalog(&stored::settings(meta).await).1.s3 {
            check(site, meta, Rc::new(S3Objects::new(&s3))).await.context("nothing was changed")?;
        }
        meta.execute(TakeOverObjects).await;
        Ok(())
    };
    site.for_operator(intent, taking).await
}

/// Fails if the folder is newer than the catalog, and at once if it is out of reach.
pub(crate) async fn check(site: &Site, meta: &Meta, objects: Rc<S3Objects>) -> Result<()> {
    let store = Store::new(site.host.clone(), meta.clone());
    Ok(Bucket::new(site.host.clone(), meta.clone(), store, objects).check().await?)
}
