//! Asking the job's database whether the cluster was rolled back, whichever release the job's program was built with.

use std::convert::Infallible;

use weir_catalog::incarnations::System;
use weir_catalog::settings::{ReadSettings, SettingsVersion};
use weir_meta::Meta;
use weir_runtime::Host;

use crate::Settings;

/// Tells the catalog how far the database has got, if there is one, whenever the voters may have gone back.
pub async fn keep_witnessing(host: Host, meta: Meta) -> Infallible {
    loop {
        let version = meta.query(SettingsVersion).await;
        let postgres = meta.query(ReadSettings).await.and_then(|it| Settings::from_catalog(&it).1.postgres);
        let _speaking = postgres.map(|postgres| {
            let (own_host, meta) = (host.clone(), meta.clone());
            host.spawn(async move {
                let ask = async || weir_postgres::last_epoch(&own_host, meta.realm(), &postgres).await;
                meta.speak_for_output(&own_host, System::Database, ask).await
            })
        });
        meta.watch(SettingsVersion, &version).await;
    }
}
