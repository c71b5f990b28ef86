// An unmodified bcoin full node on regtest, in memory, that touches loopback only.
// Usage: node.js RPC_PORT PEER_PORT
'use strict';

const bcoin = require('bcoin');

/**
 * @param {number} rpcPort
 * @param {number} peerPort Its only peer.
 * @returns {Promise<void>}
 */
async function start(rpcPort, peerPort) {
  bcoin.set('regtest');
  const node = new bcoin.FullNode({
    network: 'regtest',
    memory: true,
    config: false,
    argv: false,
    env: false,
    seeds: [],
    upnp: false,
    httpHost: '127.0.0.1',
    httpPort: rpcPort,
    apiKey: 'secret',
    logLevel: 'warning',
    logConsole: true,
    listen: false, // A listening node also looks up its public address.
    only: [`127.0.0.1:${peerPort}`],
  });
  node.on('error', /** @param {Error} error */ (error) => console.error(error.message));
  node.pool.on('packet', /** @param {{cmd: string}} packet */ (packet) => {
    if (packet.cmd.includes('block')) console.log(packet.cmd);
  });
  await node.open();
  await node.connect();
  node.startSync();
  console.log('started');
}

void start(Number(process.argv[2]), Number(process.argv[3]));
