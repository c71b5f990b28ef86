tessera_library(ledger tessera_base OpenSSL::Crypto PkgConfig::secp256k1)
