//! A job tells of its bucket's outage. Without one, the brokers' machines look for themselves, since old log lies there.

use std::convert::Infallible;
use std::time::Duration;

use weir::S3Objects;
use weir_catalog::job::{ImportProgress, ImportState};
use weir_engine::connections::S3;
use weir_store::{Objects, folder_of};

use super::Site;
use crate::Role;

const PERIOD: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(5);
/// Buckets refuse a request now and then, so a look has so many tries.
const TRIES: u32 = 3;
const PAUSE: Duration = Duration::from_millis(200);

impl Site {
    pub(super) async fn watch_bucket(&self) -> Infallible {
        let (mut client, mut is_import_over) = (None::<(S3, S3Objects)>, false);
        loop {
            self.host.sleep(PERIOD).await;
            let config = self.config();
            let has_broker = config.machine(&self.name).is_ok_and(|machine| machine.roles.contains(&Role::Log));
            let s3 = config.connections.s3.as_ref().filter(|_| has_broker);
            if s3.is_some() && config.settings.awaits_import && !is_import_over {
                // A call that is given up would end all others on its connection.
                is_import_over = matches!(self.voters.query(ImportState).await, Ok(ImportProgress::Over));
            }
            let has_job = config.workers() > 0 && (is_import_over || !config.settings.awaits_import);
            let Some(s3) = s3.filter(|_| !has_job) else {
                self.bucket_problem.take();
                continue;
            };
            client.take_if(|(settings, _)| settings != s3);
            let (_, objects) = client.get_or_insert_with(|| (s3.clone(), S3Objects::new(s3)));
            let problem = self.look_into(objects, &folder_of(config.id)).await;
            self.bucket_problem.replace(problem);
        }
    }

    /// Asks for an object that does not exist. It writes nothing, since this cluster may be only a copy.
    async fn look_into(&self, objects: &S3Objects, folder: &str) -> Option<String> {
        let (name, mut cause) = (format!("{folder}/absent"), String::new());
        for _ in 0..TRIES {
            cause = match self.host.timeout(PATIENCE, objects.get(&name, 0..1)).await {
                Ok(Ok(_)) => return None,
                Ok(Err(error)) => error.to_string(),
                Err(_) => format!("no answer in {} s", PATIENCE.as_secs()),
            };
            self.host.sleep(PAUSE).await;
        }
        Some(format!("cannot read from {}: {cause}", objects.location()))
    }
}
