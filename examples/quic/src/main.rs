//! A QUIC server that echoes every stream, and a client that checks what comes back.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivatePkcs8KeyDer;
use quinn::{ClientConfig, Connection, Endpoint, Incoming, ServerConfig};
use tokio::task::JoinSet;

const PORT: u16 = 4433;

fn certify(folder: &Path) -> Result<()> {
    let made = rcgen::generate_simple_self_signed(["server".into()])?;
    fs::write(folder.join("key"), made.key_pair.serialize_der())?;
    Ok(fs::write(folder.join("certificate"), made.cert.der())?)
}

async fn answer(incoming: Incoming) -> Result<()> {
    let connection = incoming.await?;
    loop {
        let (mut send, mut receive) = connection.accept_bi().await?;
        tokio::spawn(async move { tokio::io::copy(&mut receive, &mut send).await });
    }
}

async fn serve(folder: &Path) -> Result<()> {
    let certificate = fs::read(folder.join("certificate"))?.into();
    let key = PrivatePkcs8KeyDer::from(fs::read(folder.join("key"))?);
    let config = ServerConfig::with_single_cert(vec![certificate], key.into())?;
    let endpoint = Endpoint::server(config, format!("[::]:{PORT}").parse()?)?;
    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(answer(incoming));
    }
    Ok(())
}

async fn comes_back_whole(connection: Connection, bytes: usize) -> Result<bool> {
    let sent: Vec<u8> = (0..bytes).map(|index| (index % 251) as u8).collect();
    let (mut send, mut receive) = connection.open_bi().await?;
    send.write_all(&sent).await?;
    send.finish()?;
    Ok(receive.read_to_end(bytes).await? == sent)
}

async fn ask(folder: &Path, host: &str) -> Result<()> {
    let mut roots = RootCertStore::empty();
    roots.add(fs::read(folder.join("certificate"))?.into())?;
    let config = ClientConfig::with_root_certificates(Arc::new(roots))?;
    let address = tokio::net::lookup_host((host, PORT)).await?.next().context("no address")?;
    let endpoint = Endpoint::client("[::]:0".parse()?)?;
    let connection = endpoint.connect_with(config, address, host)?.await?;
    let streams: JoinSet<_> =
        (1..=16).map(|size| comes_back_whole(connection.clone(), size * 5_000)).collect();
    let mut whole = 0;
    for result in streams.join_all().await {
        whole += u32::from(result?);
    }
    println!("{whole} streams came back whole");
    connection.close(0_u8.into(), b"done");
    endpoint.wait_idle().await;
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["certify", folder] => certify(folder.as_ref()),
        ["serve", folder] => serve(folder.as_ref()).await,
        ["ask", folder, host] => ask(folder.as_ref(), host).await,
        _ => bail!("usage: echo certify FOLDER | serve FOLDER | ask FOLDER HOST"),
    }
}
