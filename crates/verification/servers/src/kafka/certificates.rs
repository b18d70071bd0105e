use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType, IsCa, KeyPair};

/// Writes two authorities into `folder`, and the certificates that the first gives to the broker and to a client.
pub(super) fn issue(folder: &Path) {
    let write = |name: &str, text: String| std::fs::write(folder.join(name), text).unwrap();
    let authority = new_authority("authority");
    write("ca.pem", authority.pem());
    write("other-ca.pem", new_authority("another authority").pem());

    let sign = |name| {
        let key = KeyPair::generate().unwrap();
        (key.serialize_pem(), parameters(name).signed_by(&key, &authority).unwrap().pem())
    };
    let (key, certificate) = sign("broker");
    write("broker.pem", key + &certificate);
    let (key, certificate) = sign("client");
    write("client.key", key);
    write("client.pem", certificate);
}

fn new_authority(name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut parameters = parameters(name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

fn parameters(name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters
}
