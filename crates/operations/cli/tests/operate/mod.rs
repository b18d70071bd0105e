//! Watching, changing and securing a cluster of real processes.

mod added_jobs;
mod backups;
mod changes;
mod console;
mod copies;
mod deployments;
mod doors;
mod folders;
mod health;
mod http;
mod incarnations;
mod kafkajs;
mod late;
mod lost_programs;
mod manual;
mod mistakes;
mod moves;
mod next_release;
mod numbers;
mod odd_input;
mod old_files;
mod older_releases;
mod parking;
mod programs;
mod rehearsals;
mod restarts;
mod rollbacks;
mod settings;
mod shapes;
mod stale_files;
mod strangers;
mod transport;
mod unheard;
pub mod upgrade;
mod vanishing;
mod votes;
mod whole;

use weir_cluster::LocalCluster;

fn password(cluster: &LocalCluster, user: &str) -> String {
    std::fs::read_to_string(cluster.config().password_file(user).unwrap()).unwrap().trim().to_owned()
}
