//! What the certificates say.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

/// Replacing the authority means touching every client, so it outlasts the cluster.
const AUTHORITY_LIFETIME: Duration = Duration::from_secs(30 * 365 * 24 * 3600);

/// Browsers, Java, libpq and librdkafka all accept P-256. The library's default, P-384, makes handshakes far dearer.
pub(super) fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

pub(super) fn of_authority(key: &KeyPair) -> Result<String> {
    Ok(authority(key).self_signed(key)?.pem())
}

/// Without a `host`, the certificate is good only for calling.
pub(super) fn of_holder(
    authority_key: &KeyPair,
    key: &KeyPair,
    name: &str,
    host: Option<&str>,
    lifetime: Duration,
) -> Result<String> {
    ensure!(lifetime <= AUTHORITY_LIFETIME, "a certificate can last for 30 years at most");
    let mut hosts = Vec::from_iter(host.iter().flat_map(|hosts| hosts.split(',')).map(str::to_owned));
    let is_loopback = hosts.iter().any(|host| host.parse().is_ok_and(|address: IpAddr| address.is_loopback()));
    hosts.extend(is_loopback.then(|| "localhost".to_owned()));
    let named = CertificateParams::new(hosts).context("the host must be a name or an IP address")?;

    let mut holder = described(&format!("Weir {name}"), lifetime);
    holder.subject_alt_names = named.subject_alt_names;
    holder.is_ca = IsCa::ExplicitNoCa;
    holder.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    holder.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    holder.extended_key_usages.extend(host.map(|_| ExtendedKeyUsagePurpose::ServerAuth));
    holder.use_authority_key_identifier_extension = true;
    Ok(holder.signed_by(key, &Issuer::new(authority(authority_key), authority_key))?.pem())
}

/// Its name follows from its key, so no two clusters share one, and issuing needs nothing but the key.
fn authority(key: &KeyPair) -> CertificateParams {
    let digest = ring::digest::digest(&ring::digest::SHA256, key.public_key_raw());
    let mark: String = digest.as_ref()[..8].iter().map(|byte| format!("{byte:02x}")).collect();
    let mut authority = described(&format!("Weir authority {mark}"), AUTHORITY_LIFETIME);
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    authority
}

fn described(name: &str, lifetime: Duration) -> CertificateParams {
    // A later start would protect nothing, and a machine whose clock has jumped back would refuse its own cluster.
    let start = rcgen::date_time_ymd(1970, 1, 1);
    let now = start + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut certificate = CertificateParams::default();
    certificate.distinguished_name = DistinguishedName::new();
    certificate.distinguished_name.push(DnType::CommonName, name);
    (certificate.not_before, certificate.not_after) = (start, now + lifetime);
    certificate
}
