//! Requests between nodes, on sockets apart from consensus.
