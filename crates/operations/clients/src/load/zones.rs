//! Producers that name their zones, though they all run on one computer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use weir_kafka::Client;
use weir_runtime::Address;

/// The bytes of requests, by the broker that they went to and the zone that their producer has named. Clones share them.
#[derive(Clone, Default)]
pub struct Routes(Arc<Mutex<BTreeMap<(Address, String), u64>>>);

impl Routes {
    /// Those since the last call.
    pub fn take(&self) -> BTreeMap<(Address, String), u64> {
        std::mem::take(&mut self.0.lock().expect("no holder panics"))
    }

    /// Has `client` name `zone`, and counts its requests for that.
    pub(super) fn place(&self, client: Client, zone: &str) -> Client {
        let (routes, zone) = (self.0.clone(), zone.to_owned());
        client.named(format!("weir_zone={zone}"), move |broker, bytes| {
            *routes.lock().expect("no holder panics").entry((broker.clone(), zone.clone())).or_default() +=
                bytes as u64;
        })
    }
}

#[test]
fn a_request_names_the_zone_and_counts_for_it() {
    use tokio::io::AsyncReadExt;
    crate::block_on(async |host| {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (broker, routes) = (Address::new("127.0.0.1", listener.local_addr().unwrap().port()), Routes::default());
        let client = routes.place(Client::outside(&host, &weir_kafka::OutsideKafka::at(broker.clone())), "north");
        let first_request = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            let mut request = vec![0; stream.read_u32().await.unwrap() as usize];
            stream.read_exact(&mut request).await.unwrap();
            request
        };
        let request = tokio::select! {
            request = first_request => request,
            outcome = client.metadata(&[]) => panic!("nobody has answered, and yet: {outcome:?}"),
        };
        assert_eq!(&request[8..25], b"\x00\x0fweir_zone=north");
        assert_eq!(Vec::from_iter(routes.take().into_keys()), [(broker, "north".to_owned())]);
    });
}
