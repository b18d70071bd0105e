//! Changes of settings, with the load running.

use std::time::Duration;

use anyhow::ensure;
use weir_catalog::job::{JobRelease, LatestCheckpoint};
use weir_catalog::log::Survey;
use weir_catalog::settings::Refusal::Overtaken;
use weir_catalog::settings::{ChangeSettings, ReadSettings, Settings};
use weir_engine::connections::{Kafka, Postgres};
use weir_engine::{Connections, stored};
use weir_meta::Meta;
use weir_simulation::{Administrator, Shape, Trial};
use weir_simulator::{Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);

async fn running(simulation: &Simulation) -> (Trial, Administrator) {
    let mut shape = Shape::usual(5);
    (shape.job.interval, shape.job.partitions) = (SECOND, 3);
    let trial = Trial::start(simulation, shape).await;
    trial.expect_progress().await;
    let administrator = Administrator::new(simulation, &trial.cluster);
    (trial, administrator)
}

#[test]
fn no_other_system_can_be_put_behind_the_offsets_or_the_transactions() {
    check_seeds(0..2, async |simulation| {
        let (trial, administrator) = running(&simulation).await;
        let before = trial.cluster.query(ReadSettings).await;
        let kafka = Some(Kafka::at(trial.cluster.brokers().remove(0)));
        let refusal = administrator.connect(Connections { kafka, ..Connections::default() }).await.unwrap_err();
        assert!(format!("{refusal:#}").contains("is not the one that the job has read"), "{refusal:#}");

        let [host, database, schema, user] = ["db", "bills", "public", "weir"].map(str::to_owned);
        let postgres = Some(Postgres {
            host,
            port: 5432,
            database,
            schema,
            user,
            password_file: None,
            tls: None,
            clear_text: false,
        });
        let refusal = administrator.connect(Connections { postgres, ..Connections::default() }).await.unwrap_err();
        assert!(format!("{refusal:#}").contains("own ledger, and cannot become PostgreSQL"), "{refusal:#}");

        assert_eq!(trial.cluster.query(ReadSettings).await, before);
        trial.finish().await;
    });
}

#[test]
fn a_copy_that_an_epoch_overtakes_is_refused_and_the_same_database_is_not() {
    check_seeds(0..2, async |simulation| {
        let (trial, _) = running(&simulation).await;
        let meta = Meta::join(&simulation.host(), trial.cluster.tool()).await;
        let [host, database, schema, user] = ["db", "bills", "public", "weir"].map(str::to_owned);
        let postgres = Some(Postgres {
            host,
            port: 5432,
            database,
            schema,
            user,
            password_file: None,
            tls: None,
            clear_text: false,
        });
        let job = trial.cluster.shape.job.to_catalog(&Connections { postgres, ..Connections::default() }).job;
        let latest = async || meta.query(LatestCheckpoint).await.unwrap();
        // Each check takes several epochs.
        let move_to = async |newest_there: u64| {
            let check = async |_: &Settings, _| {
                let (checkpoint, generation) = latest().await;
                ensure!(checkpoint.epoch.0 <= newest_there, "the copy is too old");
                simulation.sleep(SECOND * 3).await;
                Ok(Some(generation))
            };
            stored::change_settings(&meta, |old| Ok(Settings { job: job.clone(), ..old.clone() }), check).await
        };
        let refusal = move_to(latest().await.0.epoch.0 + 1).await.unwrap_err();
        assert!(format!("{refusal:#}").contains("too old"), "{refusal:#}");
        move_to(u64::MAX).await.unwrap();
    });
}

#[test]
fn only_the_settings_of_the_job_restart_it() {
    check_seeds(0..2, async |simulation| {
        let (trial, administrator) = running(&simulation).await;
        let first = trial.cluster.query(JobRelease).await.id;
        administrator.set(|it| (it.log.retention.age_ms, it.log_limits.busy_bytes) = (2000, 0)).await.unwrap();
        simulation.sleep(SECOND * 30).await;
        let (layout, bounds) = trial.cluster.query(Survey).await;
        assert!(layout.is_spread && bounds.iter().any(|it| it.start > 0), "the brokers and the catalog follow at once");
        assert_eq!(trial.cluster.query(JobRelease).await.id, first);

        let job = weir_engine::Settings { memory_budget: 4 << 10, ..trial.cluster.shape.job.clone() };
        administrator.set(|it| it.job = job.to_catalog(&Connections::default()).job).await.unwrap();
        assert!(trial.cluster.query(JobRelease).await.id > first);
        trial.expect_progress().await;
        trial.finish().await;
    });
}

#[test]
fn a_change_that_was_made_from_older_settings_or_checked_too_early_does_nothing() {
    check_seeds(0..1, async |simulation| {
        let (trial, administrator) = running(&simulation).await;
        let meta = Meta::join(&simulation.host(), trial.cluster.tool()).await;
        let old = trial.cluster.shape.settings();
        administrator.set(|settings| settings.interval = SECOND * 2).await.unwrap();
        let new = trial.cluster.query(ReadSettings).await.unwrap();

        let to = Settings { interval: SECOND * 3, ..old.clone() };
        assert_eq!(
            meta.execute(ChangeSettings {
                from: old,
                to,
                fits: None,
                copied: None,
                copied_object: None,
                leaves_log: false
            })
            .await,
            Err(Overtaken)
        );
        let to = Settings { job: "checked when there was no checkpoint".into(), ..new.clone() };
        assert_eq!(
            meta.execute(ChangeSettings {
                from: new.clone(),
                to,
                fits: None,
                copied: None,
                copied_object: None,
                leaves_log: false
            })
            .await,
            Err(Overtaken)
        );
        assert_eq!(trial.cluster.query(ReadSettings).await, Some(new));
    });
}
