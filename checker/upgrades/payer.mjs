// `node payer.mjs KEY FILE AMOUNT...` saves payments to the shop in FILE, unless that exists. With
// `SEND=1` it then sends what FILE holds, and succeeds only if all are paid.
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { AccountKey, Client, loadPayment, savePayment } from "kestrel-client";

const read = (file) => readFileSync(file, "utf8").trim();
const [key, file, ...amounts] = process.argv.slice(2);
const { KESTREL_API, KESTREL_GENESIS, SHOP, SEND } = process.env;
const client = new Client({ url: KESTREL_API.split(","), genesis: JSON.parse(read(KESTREL_GENESIS)) });

if (!existsSync(file)) {
  const orders = amounts.map((it) => ({ to: SHOP, amount: BigInt(it) }));
  const payments = await client.prepareAll(new AccountKey(read(key)), orders);
  writeFileSync(`${file}.new`, JSON.stringify(payments.map(savePayment)));
  renameSync(`${file}.new`, file);
}
if (SEND) {
  const payments = JSON.parse(read(file)).map(loadPayment);
  if (payments.length === 1) await client.send(payments[0]);
  else for (const it of await client.sendAll(payments)) if (it.status !== "paid") throw new Error(it.status);
}
process.exit(0);
