//! Holding a new broker back until the bucket and the database have been asked whether the cluster was rolled back.
//!
//! The voters see to that, but give up on a system for which nobody speaks. A broker that comes later must wait by itself.

use std::time::Duration;

use weir::S3Objects;
use weir_catalog::incarnations::{IsSystemHeard, ListSystems, SYSTEM_TIMEOUT, Standing, System};
use weir_catalog::plan::ReadPlan;
use weir_catalog::settings::ReadSettings;
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::version::ClusterVersion;
use weir_store::{Bucket, Store};

use crate::Settings;

/// Before version 3 a broker cannot learn that a system was asked in vain, so each one that starts waits this long.
const TIMEOUT_OF_VERSION_2: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(50);

/// Returns once each system has been heard, or has been asked in vain. The caller [asks the database](crate::database).
pub async fn wait(host: &Host, meta: &Meta) {
    let version = meta.query(ReadPlan).await.version;
    let Some(settings) = meta.query(ReadSettings).await.filter(|_| version >= ClusterVersion::SECOND) else { return };
    let connections = Settings::from_catalog(&settings).1;
    let timeout = if version >= ClusterVersion::THIRD { SYSTEM_TIMEOUT } else { TIMEOUT_OF_VERSION_2 };
    let (deadline, mut asking) = (host.now() + timeout, None);
    let is_settled = async |system| match version >= ClusterVersion::THIRD {
        true => matches!(meta.query(ListSystems).await.get(&system), Some(Standing::Heard | Standing::Away)),
        false => meta.query(IsSystemHeard(system)).await,
    };
    for (system, is_used) in
        [(System::Bucket, connections.s3.is_some()), (System::Database, connections.postgres.is_some())]
    {
        while is_used && !is_settled(system).await && host.now() < deadline {
            if system == System::Bucket && asking.is_none() {
                let store = Store::new(host.clone(), meta.clone());
                let bucket =
                    S3Objects::of_cluster(&settings).map(|it| Bucket::new(host.clone(), meta.clone(), store, it));
                asking = bucket.map(|bucket| host.spawn(bucket.keep_witnessing()));
            }
            host.sleep(PAUSE).await;
        }
    }
}
