//! What a machine tells of itself. It asks no other.

use std::time::UNIX_EPOCH;

use weir_cluster::Usage;
use weir_cluster::machine::Site;

use super::Sheet;

pub(super) async fn measure(site: &Site) -> Sheet {
    let mut sheet = Sheet::default();
    let (machine, reading, disk) = (site.machine(), site.usage(), site.disk().await.ok());
    let labels = [("machine", machine.name.as_str()), ("zone", machine.zone())];
    sheet.metric("weir_machine_info", "Which machine this is.").add(&labels, 1.0);
    sheet.metric("weir_uptime_seconds", "Since this machine's supervisor started.").set(reading.uptime.as_secs_f64());

    let by_role = |figure: fn(&Usage) -> f64| reading.roles.iter().map(move |(role, it)| (role.name(), figure(it)));
    sheet.metric("weir_cpu_seconds_total", "User and system time.").by("role", by_role(|it| it.cpu_seconds));
    sheet.metric("weir_memory_bytes", "Resident memory.").by("role", by_role(|it| it.memory_bytes as f64));
    let written = by_role(|it| it.disk_written_bytes as f64);
    sheet.metric("weir_disk_written_bytes_total", "Sent to the disk.").by("role", written);

    sheet.metric("weir_folder_bytes", "What this machine's folder takes up.").set(reading.disk_bytes as f64);
    sheet.metric("weir_disk_used_bytes", "Taken on its disk, by anything.").set(disk.map(|it| it.used_bytes as f64));
    sheet.metric("weir_disk_free_bytes", "What Weir could still write.").set(disk.map(|it| it.free_bytes as f64));
    let sync_time = disk.and_then(|it| it.sync_time).map(|time| time.as_secs_f64());
    sheet.metric("weir_disk_sync_seconds", "A small synced write: the best of the last three.").set(sync_time);

    let expiry = site.host.credentials().and_then(|it| it.expiry().duration_since(UNIX_EPOCH).ok());
    let expiry = expiry.map(|time| time.as_secs_f64());
    sheet.metric("weir_certificate_expiry_timestamp_seconds", "When this machine's certificate ends.").set(expiry);
    sheet
}
